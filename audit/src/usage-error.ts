/** Bad usage or input, which ends the process with status 2. */
export class UsageError extends Error {}
