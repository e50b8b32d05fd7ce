# The console linked to a dead node

## How it showed

The web tester, a model, opened the console as `localhost` and killed its node. The only link led to that node. With two nodes killed
it led to the second.

## Cause

The page recognised its own node by its address, and offered the first other one.

## Fix

It offers three nodes from different failure domains, which covers any two failures.

## Test

`console.test.ts`, and the tester's script.
