# `restore` accepted a damaged file name

Found by the backup tester, a model. One flipped bit in the ZIP's central directory restored a region's checkpoint under a home shard's name.

## Cause and fix

ZIP checksums only contents. An archive of version 2 has a checksum of the list of names in its comment. For version 1, the names in the central directory are compared with those
in the files' own headers.

## Test and cost

`BackupTest.refusesDamagedFileName`, for both versions. A version 1 archive is read twice. Earlier builds refuse version 2.
