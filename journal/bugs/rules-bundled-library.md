# The node's libraries replaced those that the rules jar bundles

## How it showed

The rules tester, a model, bundled Guava 33.5.0 and called a method that the node's 32.0.0 lacks. Every action was rejected.

## Cause

The jar's class loader asked the application's loader first.

## Fix

Its parent now has only the JDK, the rules' interface and the budget's helpers. It is also the context class loader during a call, so
`ServiceLoader` works. Entries of world formats 2 and 3 keep the old order. They therefore depend on the node's library versions for as
long as such entries can be replayed.

## Test

`RulesLoaderTest.bundledLibraryPrecedesTheNodesExceptForEarlierFormats`, and the tester's script.
