# A file in another datum is saved hundreds of metres from its place

- State: fixed
- Kind: console
- Found by: an independent test of the clients
- Test: `orders.test.ts`

The `crs` of a GeoJSON file was dropped. The console now passes it on, and a node refuses any, on a collection, a feature or a geometry,
that is not within 2 m of WGS 84.
