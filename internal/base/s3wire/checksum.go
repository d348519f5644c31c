package s3wire

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc32"
	"net/http"
	"strings"

	"github.com/minio/crc64nvme"
)

// ChecksumPrefix comes before an algorithm's name in the header that carries its checksum.
const ChecksumPrefix = "x-amz-checksum-"

// Algorithm is a kind of checksum that an object can have.
type Algorithm struct {
	Name string
	New  func() hash.Hash
	poly uint64 // reflected; zero unless it is a CRC
}

const nvme = 0x9a6c9329ac4bc9b5

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

	// DefaultAlgorithm is that of an object whose writer chose none.
	DefaultAlgorithm = &Algorithm{"CRC64NVME", func() hash.Hash { return crc64nvme.New() }, nvme}

	algorithms = []*Algorithm{
		{"CRC32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
		{"CRC32C", func() hash.Hash { return crc32.New(castagnoliTable) }, crc32.Castagnoli},
		DefaultAlgorithm,
		{"MD5", md5.New, 0},
		{"SHA1", sha1.New, 0},
		{"SHA256", sha256.New, 0},
		{"SHA512", sha512.New, 0},
	}
)

// FindAlgorithm returns the algorithm with a name in any case, or nil for "".
func FindAlgorithm(name string) (*Algorithm, error) {
	if name == "" {
		return nil, nil
	}
	for _, a := range algorithms {
		if len(a.Name) == len(name) && strings.EqualFold(a.Name, name) {
			return a, nil
		}
	}
	return nil, NotImplemented.Withf("the checksum algorithm %q is not supported", name)
}

// HeaderChecksum returns the checksum that a request's header states, if any.
func HeaderChecksum(header http.Header) (found *Algorithm, value string, err error) {
	for name, values := range header {
		name, ok := strings.CutPrefix(name, "X-Amz-Checksum-")
		if !ok || name == "Algorithm" || name == "Type" || name == "Mode" {
			continue
		}
		if found != nil {
			return nil, "", InvalidRequest.Withf("a request can have only one %s header", ChecksumPrefix)
		}
		found, err = FindAlgorithm(name)
		if err != nil {
			return nil, "", err
		}
		value = values[0]
	}
	return found, value, nil
}

// Header is the lower-case name of the header that carries the checksum.
func (a *Algorithm) Header() string { return ChecksumPrefix + strings.ToLower(a.Name) }

// IsCRC reports whether the checksums of parts can be joined into that of the whole.
func (a *Algorithm) IsCRC() bool { return a.poly != 0 }

// Encode returns the value of h as S3 writes a checksum.
func Encode(h hash.Hash) string { return base64.StdEncoding.EncodeToString(h.Sum(nil)) }

// PartSum is the checksum of one part of an upload.
type PartSum struct {
	Sum  string
	Size int64
}

func (p PartSum) bytes() []byte {
	sum, _ := base64.StdEncoding.DecodeString(p.Sum) // Encode wrote it
	return sum
}

// Composite returns the checksum of the parts' checksums.
func (a *Algorithm) Composite(parts []PartSum) string {
	h := a.New()
	for _, part := range parts {
		h.Write(part.bytes())
	}
	return fmt.Sprintf("%s-%d", Encode(h), len(parts))
}

// Join returns the CRC of the parts' contents without reading them. Appending
// n bytes multiplies a CRC by x^(8n), modulo its polynomial, and adds theirs.
func (a *Algorithm) Join(parts []PartSum) string {
	width := a.New().Size()
	one := uint64(1) << (8*width - 1)
	times := func(x, y uint64) (product uint64) {
		for bit := one; bit != 0; bit >>= 1 {
			if x&bit != 0 {
				product ^= y
			}
			y = y>>1 ^ y&1*a.poly
		}
		return product
	}
	var crc uint64
	for _, part := range parts {
		for n, power := part.Size, one>>8; n > 0; n, power = n>>1, times(power, power) {
			if n&1 == 1 {
				crc = times(crc, power)
			}
		}
		var sum [8]byte
		copy(sum[8-width:], part.bytes())
		crc ^= binary.BigEndian.Uint64(sum[:])
	}
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc)[8-width:])
}
