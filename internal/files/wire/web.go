package filewire

// CallsPath is where, on the S3 door's port, the calls are served over HTTP. No bucket can have such a name.
const CallsPath = "/.tine/call/"

// OpenOverHTTP is Open by way of the S3 doors, for a client whose only way out is HTTP, or a proxy.
func OpenOverHTTP(s3Doors []string, useTLS bool, user, secret string) Session {
	scheme := "http://"
	if useTLS {
		scheme = "https://"
	}
	var urls []string
	for _, door := range s3Doors {
		urls = append(urls, scheme+door+CallsPath)
	}
	return Open(urls, useTLS, user, secret)
}
