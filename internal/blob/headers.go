package blob

import (
	"maps"
	"strings"
)

const metaPrefix = "x-amz-meta-"

// ObjectHeader reports whether an object keeps the header, named in lower
// case, and gives it back to readers.
func ObjectHeader(name string) bool {
	switch name {
	case "cache-control", "content-disposition", "content-encoding", "content-language", "content-type",
		"expires", StorageClassMeta, "x-amz-website-redirect-location":
		return true
	}
	return strings.HasPrefix(name, metaPrefix)
}

// The names under which an object's Meta holds its tags, as a URL query, and its storage class.
const (
	TagsMeta         = "x-amz-tagging"
	StorageClassMeta = "x-amz-storage-class"
)

// The headers that protect a real object. No branch can set or see them, so write-back has to keep them.
const (
	EncryptionHeader = "x-amz-server-side-encryption"
	LockMode         = "x-amz-object-lock-mode"
	LockUntil        = "x-amz-object-lock-retain-until-date"
	LegalHold        = "x-amz-object-lock-legal-hold"
)

// ProtectionHeader reports whether a header says how an object is encrypted or locked.
func ProtectionHeader(name string) bool {
	return strings.HasPrefix(name, EncryptionHeader) || strings.HasPrefix(name, "x-amz-object-lock-")
}

// Encryption returns those of an object's headers that say how it is encrypted.
func Encryption(meta map[string]string) map[string]string {
	headers := maps.Clone(meta)
	maps.DeleteFunc(headers, func(name, _ string) bool { return !strings.HasPrefix(name, EncryptionHeader) })
	return headers
}

// ProtectedAs returns the headers of an object that replaces another, whose lock and
// encryption it takes. Only a key of its own outranks encryption under the bucket's key.
func ProtectedAs(meta, replaced map[string]string) map[string]string {
	kind := replaced[EncryptionHeader]
	keepsOwn := meta[EncryptionHeader] != "" && (kind == "" || kind == "AES256")
	out := map[string]string{}
	for name, value := range meta {
		if keepsOwn || !ProtectionHeader(name) {
			out[name] = value
		}
	}
	for name, value := range replaced {
		if ProtectionHeader(name) && (!keepsOwn || !strings.HasPrefix(name, EncryptionHeader)) {
			out[name] = value
		}
	}
	return out
}

// Encrypting is a driver that can store blobs under the encryption that an object's headers name.
type Encrypting interface {
	EncryptingAs(meta map[string]string) Driver
}
