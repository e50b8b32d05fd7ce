# The build called itself 0.1.0

## How it showed

The backup and web testers, both models, noted that `--version`, the archive and both client packages had the version of the
incompatible first release.

## Cause

Nothing tied the build's version to the changelog.

## Fix

All are 0.3.0.

## Test

`MainTest.versionIsTheChangelogsNewest`.
