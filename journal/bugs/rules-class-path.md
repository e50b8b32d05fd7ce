# A rules jar's Class-Path libraries were ignored, or not archived

## How it showed

The rules tester, a model, found that a jar with a relative `Class-Path` passed the check at start and then rejected every action. With
an absolute one, the documented change of jar turned an acknowledged state of 30 into 0.

## Cause

The node checked the original but ran its copy in the data directory, and archived only that one file. A missing class counted as a
rejection.

## Fix

A jar with a `Class-Path` is refused at start. So is one whose rules class, or a class of its package that it uses, refers to a class
that the jar lacks. Checking every class was rejected by reasoning, since libraries refer to optional dependencies. Entries of world
formats 2 and 3 still follow the manifest, and a missing absolute library halts the node with its name instead of changing their
results.

Cost: such a jar must be rebuilt with its libraries bundled.

## Test

`RulesLoaderTest.classPathIsRefusedExceptForEarlierFormats` and `refusesJarThatLacksItsLibrary`, and both of the tester's scripts.
