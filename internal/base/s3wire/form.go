package s3wire

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const maxFormFields = 20 << 10

var (
	errMalformedForm = &Error{400, "MalformedPOSTRequest", "the form must have at most 20 KiB of fields, and then one named file"}
	errInvalidPolicy = &Error{400, "InvalidPolicyDocument", "the form's policy is malformed"}
)

// AuthenticateForm reads a presigned POST up to its file, and checks it against
// its signed policy. The Request has the form's fields for its Header, with the
// object's key under "Key", and the file for its Body.
func AuthenticateForm(r *http.Request, bucket string, secrets Secrets) (*Request, error) {
	fields, file, err := readForm(r)
	if err != nil {
		return nil, err
	}
	policy := fields.Get("Policy")
	if credential := fields.Get("X-Amz-Credential"); credential != "" {
		var s signer
		s, err = newSigner(credential, fields.Get("X-Amz-Date"), secrets)
		if err == nil {
			err = s.check(fields.Get("X-Amz-Signature"), policy)
		}
	} else if accessKey := fields.Get("AWSAccessKeyId"); accessKey != "" {
		err = checkV2(accessKey, fields.Get("Signature"), policy, secrets)
	} else {
		err = AccessDenied.Withf("the form is not signed")
	}
	if err != nil {
		return nil, err
	}
	fields.Set("Bucket", bucket)
	if err := checkPolicy(fields, file); err != nil {
		return nil, err
	}
	form := r.WithContext(r.Context())
	form.Header, form.Body, form.ContentLength = fields, file, -1
	return &Request{Request: form, Query: url.Values{}}, nil
}

func readForm(r *http.Request) (http.Header, *formFile, error) {
	parts, err := r.MultipartReader()
	fields := http.Header{}
	for room := maxFormFields; err == nil && room > 0; {
		part, partErr := parts.NextRawPart()
		if partErr != nil {
			break
		}
		if strings.EqualFold(part.FormName(), "file") {
			fields.Set("Key", strings.ReplaceAll(fields.Get("Key"), "${filename}", part.FileName()))
			return fields, &formFile{ReadCloser: part, most: MaxBody}, nil
		}
		var value []byte
		value, err = io.ReadAll(io.LimitReader(part, int64(room)))
		fields.Set(part.FormName(), string(value))
		room -= 1 + len(part.FormName()) + len(value)
	}
	return nil, nil, errMalformedForm
}

// checkPolicy requires every condition to hold, and every field to have one.
func checkPolicy(fields http.Header, file *formFile) error {
	var policy struct {
		Expiration time.Time
		Conditions []any
	}
	decoder := json.NewDecoder(base64.NewDecoder(base64.StdEncoding, strings.NewReader(fields.Get("Policy"))))
	decoder.UseNumber()
	if decoder.Decode(&policy) != nil {
		return errInvalidPolicy
	}
	if time.Now().After(policy.Expiration) {
		return AccessDenied.Withf("Invalid according to Policy: Policy expired")
	}
	covered := map[string]bool{"Policy": true, "Signature": true, "X-Amz-Signature": true, "Awsaccesskeyid": true}
	for _, rule := range rules(policy.Conditions) {
		name := http.CanonicalHeaderKey(strings.TrimPrefix(rule[1], "$"))
		var holds bool
		covered[name] = true
		switch strings.ToLower(rule[0]) {
		case "eq":
			holds = fields.Get(name) == rule[2]
		case "starts-with":
			holds = strings.HasPrefix(fields.Get(name), rule[2])
		case "content-length-range":
			least, leastErr := strconv.ParseInt(rule[1], 10, 64)
			most, mostErr := strconv.ParseInt(rule[2], 10, 64)
			file.least, file.most, holds = max(file.least, least), min(file.most, most), cmp.Or(leastErr, mostErr) == nil
		default:
			return errInvalidPolicy
		}
		if !holds {
			return AccessDenied.Withf("Invalid according to Policy: Policy Condition failed: %q", rule)
		}
	}
	for name := range fields {
		if !covered[name] && !strings.HasPrefix(name, "X-Ignore-") {
			return AccessDenied.Withf("Invalid according to Policy: Extra input fields: %s", strings.ToLower(name))
		}
	}
	return nil
}

// rules writes each condition as an operator and two operands. A malformed one has no operator.
func rules(conditions []any) (out [][3]string) {
	for _, condition := range conditions {
		if pairs, ok := condition.(map[string]any); ok {
			for name, value := range pairs {
				out = append(out, [3]string{"eq", name, fmt.Sprint(value)})
			}
		} else if list, _ := condition.([]any); len(list) == 3 {
			out = append(out, [3]string{fmt.Sprint(list[0]), fmt.Sprint(list[1]), fmt.Sprint(list[2])})
		} else {
			out = append(out, [3]string{})
		}
	}
	return out
}

// formFile holds a form's file to the sizes that its policy allows.
type formFile struct {
	io.ReadCloser
	read, least, most int64
}

func (f *formFile) Read(p []byte) (int, error) {
	n, err := f.ReadCloser.Read(p)
	f.read += int64(n)
	if f.read > f.most {
		return n, EntityTooLarge.Withf("the form allows at most %d bytes", f.most)
	} else if err == io.EOF && f.read < f.least {
		return n, EntityTooSmall.Withf("the form requires at least %d bytes", f.least)
	}
	return n, err
}
