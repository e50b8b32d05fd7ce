# An admin request that started with NUL bytes got no answer

Found by the operations tester, a model. `POST /api/items` closed the connection instead of returning 400.

## Cause and fix

Jackson took the body for UTF-32, and threw `CharConversionException`, which is no `JsonProcessingException`. It now gives 400 too.

## Tests and cost

`AdminApiTest.refusesInvalidGrantBeforeItReachesWorld` has two such bodies. The fix costs nothing.
