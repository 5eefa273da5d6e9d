# A newer disk that came back damaged, after the others had gone back in time, had its files deleted

- State: fixed
- Kind: data
- Found by: a developer, following a lead of an independent test
- Test: `ReturningDiskTest.aNewerDiskThatComesBackDamagedIsKeptThoughNobodyVouched`

`damaged/` was kept only across a vouch, and four vouches counted as none. Across any new era, all but torn tails now move to `abandoned/`.
So damage that is found after a power cut of all nodes leaves the operator a folder to delete.
