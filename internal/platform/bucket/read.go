package bucket

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// Entry is an object, or a prefix that has objects under it.
type Entry struct {
	Name      string
	SizeBytes int64
	// Version changes whenever an object is written.
	Version string
}

// List returns what is directly under a prefix, with the objects in order and then the prefixes.
func (b *Bucket) List(dir string) (entries []Entry, _ error) {
	prefix := strings.TrimPrefix(b.key(dir)+"/", "/")
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "delimiter": {"/"}, "max-keys": {strconv.Itoa(b.pageKeys)}}
	var dirs []Entry
	for {
		var page struct {
			XMLName  xml.Name `xml:"ListBucketResult"`
			Contents []struct {
				Key, ETag string
				Size      int64
			}
			CommonPrefixes        []struct{ Prefix string }
			IsTruncated           bool
			NextContinuationToken string
		}
		if err := b.ask(request{method: http.MethodGet, query: query}, &page); err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			if object.Key != prefix { // A console makes an empty object to show a folder.
				entries = append(entries, Entry{strings.TrimPrefix(object.Key, prefix), object.Size, object.ETag})
			}
		}
		for _, common := range page.CommonPrefixes {
			dirs = append(dirs, Entry{Name: strings.TrimSuffix(strings.TrimPrefix(common.Prefix, prefix), "/")})
		}
		if !page.IsTruncated {
			return append(entries, dirs...), nil
		}
		if page.NextContinuationToken == "" {
			return nil, &fs.PathError{Op: "list", Path: dir, Err: errors.New("the server cut the listing short, and gave no way to go on")}
		}
		query.Set("continuation-token", page.NextContinuationToken)
	}
}

// Size returns that of an object.
func (b *Bucket) Size(path string) (sizeBytes int64, _ error) {
	answer, err := b.do(request{method: http.MethodHead, key: b.key(path)})
	sizeBytes, _ = strconv.ParseInt(answer.header.Get("Content-Length"), 10, 64)
	if err == nil {
		b.noteSeen(b.key(path), answer.header.Get("ETag"))
	}
	return sizeBytes, err
}

func (b *Bucket) noteSeen(key, version string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.versions[key] = cmp.Or(b.versions[key], version)
}

// object reads one version of an object, and holds one part of it at a time. It is not safe for concurrent use.
type object struct {
	bucket       *Bucket
	key, version string
	sizeBytes    int64
	// held begins at heldFrom.
	held     []byte
	heldFrom int64
}

// Reader reads an object.
type Reader struct {
	*io.SectionReader
	object *object
}

// Release frees what has been fetched. A later read fetches it again, and fails if the object has been replaced.
func (r Reader) Release() { r.object.held = nil }

// Open returns an object. One that fits in a part is read at once, so a later write does not disturb its reader.
func (b *Bucket) Open(path string) (Reader, error) {
	o := &object{bucket: b, key: b.key(path)}
	if err := o.fetch(0); err != nil {
		return Reader{}, err
	}
	b.noteSeen(o.key, o.version)
	return Reader{io.NewSectionReader(o, 0, o.sizeBytes), o}, nil
}

func (o *object) fetch(from int64) error {
	r := request{method: http.MethodGet, key: o.key, header: map[string]string{"Range": fmt.Sprintf("bytes=%d-%d", from, from+int64(o.bucket.partBytes)-1)}}
	answer, err := o.bucket.do(r)
	if statusOf(err) == http.StatusRequestedRangeNotSatisfiable && o.version == "" { // The object is empty.
		r.header = nil
		answer, err = o.bucket.do(r)
	}
	if err != nil {
		return err
	}
	var first, last int64
	sizeBytes, version := int64(len(answer.body)), answer.header.Get("ETag")
	_, _ = fmt.Sscanf(answer.header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &sizeBytes) // Without it, this is the whole.
	if o.version != "" && (version != o.version || from < first || from >= first+int64(len(answer.body))) {
		return &fs.PathError{Op: "get", Path: o.bucket.root + "/" + o.key, Err: errors.New("the object was replaced while it was being read")}
	}
	o.version, o.sizeBytes, o.held, o.heldFrom = version, sizeBytes, answer.body, first
	return nil
}

// ReadAt is asked only for bytes that the object has.
func (o *object) ReadAt(into []byte, at int64) (n int, _ error) {
	for n < len(into) {
		from := at + int64(n)
		if from < o.heldFrom || from >= o.heldFrom+int64(len(o.held)) {
			if err := o.fetch(from); err != nil {
				return n, err
			}
		}
		n += copy(into[n:], o.held[from-o.heldFrom:])
	}
	return n, nil
}
