# Zones that had been through a GeoPackage were imported as doubles

- State: fixed
- Kind: console
- Found by: a trial of the console
- Test: `orders.test.ts`

GDAL moves a feature's text id to `properties.id`. An import now takes it from there, if no other feature of the file has it, and it is a saved zone's id or more than a number.
