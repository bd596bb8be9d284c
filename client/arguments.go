package client

import (
	"encoding/json"
	"fmt"
	"math/big"
	"strconv"

	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/tuple"
)

// encodeArguments encodes a check's context. structpb alone would turn each number into the nearest float64.
func encodeArguments(context map[string]any) (string, error) {
	arguments, err := structpb.NewStruct(exactFields(context))
	if err != nil {
		return "", err
	}
	return tuple.EncodeContext(arguments)
}

func exactFields(fields map[string]any) map[string]any {
	exacts := make(map[string]any, len(fields))
	for name, field := range fields {
		exacts[name] = exact(field)
	}
	return exacts
}

func exact(value any) any {
	switch value := value.(type) {
	case map[string]any:
		return exactFields(value)
	case []any:
		exacts := make([]any, len(value))
		for i, item := range value {
			exacts[i] = exact(item)
		}
		return exacts
	case float32: // It means what it prints as, in JSON too. Widened, 0.1 would be more than 0.1.
		return json.Number(strconv.FormatFloat(float64(value), 'g', -1, 32))
	case int, int64, uint, uint64, json.Number:
		if n, ok := new(big.Int).SetString(fmt.Sprint(value), 10); ok && n.CmpAbs(big.NewInt(tuple.MaxExactInteger)) > 0 && (n.IsInt64() || n.IsUint64()) {
			return map[string]any{tuple.IntegerKey: n.String()}
		}
	}
	return value
}
