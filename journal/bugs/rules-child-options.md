# The rules' child JVMs lacked the node's options

## How it showed

The tester of the [rules' child JVMs](rules-outcome-in-log.md), a model, upgraded from 9569719 with a jar that needs `--enable-preview`. Actions and first logins hung while the nodes were ready.
It also noted that `deploy/throng.service` lets systemd stop the node when the kernel kills a child for lack of memory.

## Cause

Only the node validated the jar, and the children started with fixed options.

## Fix

The children inherit the options that affect what Java code computes. The node starts its first child before it serves, and exits if that fails.
The unit has `OOMPolicy=continue`; it has never run under systemd.

## Tests

`RulesProcessPoolTest` covers a property, `--add-opens`, `--enable-preview` and the refusal. It has an expected failure for each of two leads, for which no fix was tried:

- A lazy static initializer that takes over 5 s is killed at every attempt.
- No child starts after the running node's installation was removed, so calls wait once both have ended.

## Cost

A node with a jar waits for one more JVM at its start. Its system properties appear on the children's command lines.
