# With :80 or :443 in the endpoint, every request to S3 was signed wrongly

- State: fixed
- Kind: data
- Found by: an independent test of the archive
- Test: `ObjectStoreTest.theHostIsSignedAsItIsSent`

The library signs the host as it is written, and Java sends it without the scheme's usual port. That port is now left out.
