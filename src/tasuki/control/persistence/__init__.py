"""The leader's state and blobs in the store, and the migrations of earlier releases'."""
