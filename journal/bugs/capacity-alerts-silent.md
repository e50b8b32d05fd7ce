# The capacity alerts stayed silent while logins were refused

Found by the operations tester, a model. Five gateways refused logins at 60% of their capacity, and five nodes, two of them drained, at 54%.

The alerts divided by more capacity than admission uses. `ThrongGatewaysNearCapacity` now leaves out the two largest gateways, and `ThrongNearCapacity` the draining nodes.
Each has a new case in `deploy/alerts-test.yml`. Small clusters get the gateway warning earlier.
