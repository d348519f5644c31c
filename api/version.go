package api

// Version is the release that this source becomes. The Python package and the changelog state the same one.
const Version = "0.7.0"
