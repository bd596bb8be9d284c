package driver

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/lab/bench/history"
)

// Save writes the result to a file: gzip of the format's version and then the result, both in CBOR.
func (r *Result) Save(path string) error {
	var out bytes.Buffer
	compressor := gzip.NewWriter(&out)
	encoder := cbor.NewEncoder(compressor)
	if err := errors.Join(encoder.Encode(history.Version), encoder.Encode(r), compressor.Close()); err != nil {
		return err
	}
	return os.WriteFile(path, out.Bytes(), 0o644)
}

// ReadResult reads a file that Save wrote.
func ReadResult(path string) (*Result, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r, err := decodeResult(data)
	if err != nil {
		return nil, fmt.Errorf("%s is not a readable benchmark record: %w", path, err)
	}
	return r, nil
}

func decodeResult(data []byte) (*Result, error) {
	plain, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	mode, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
	if err != nil {
		return nil, err
	}
	decoder := mode.NewDecoder(plain)
	var version int
	if err := decoder.Decode(&version); err != nil {
		return nil, err
	}
	if version != history.Version {
		return nil, fmt.Errorf("it has format %d, and this program reads format %d", version, history.Version)
	}
	var r Result
	if err := decoder.Decode(&r); err != nil {
		return nil, err
	}
	if r.Measurement == nil {
		return nil, errors.New("it holds no measurement")
	}
	return &r, nil
}
