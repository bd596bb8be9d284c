package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestNoIntegerIsRoundedInSilence(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema(`definition user {} caveat except(v any, blocked int) { v != blocked } definition doc { relation viewer: user with except }`)
		_, err := c.Write(t.Context(), testcluster.Touch(`doc:plan#viewer@user:ana[except:{"blocked":1541815603606036500}]`))
		wantError(t, err, invalid, "CAVEAT_PARAMETER_TYPE_ERROR", "rounded")
		if _, err := tuple.Parse(`doc:plan#viewer@user:ana[except:{"blocked":1541815603606036481}]`); err == nil {
			t.Error("a line of an import was rounded")
		}
		for value, want := range map[string]int{
			`1541815603606036481`: http.StatusBadRequest, `[-1541815603606036481]`: http.StatusBadRequest,
			`"\" 1541815603606036481"`: http.StatusOK, `0.1541815603606036481`: http.StatusOK, `1000000000000000000`: http.StatusOK,
		} {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/permissions/check", strings.NewReader(
				`{"resource": {"objectType": "doc", "objectId": "plan"}, "permission": "viewer",
				"subject": {"object": {"objectType": "user", "objectId": "ana"}}, "context": {"v": `+value+`}}`))
			request.Header.Set("Authorization", "Bearer "+testcluster.Key)
			response := httptest.NewRecorder()
			cluster.Nodes[0].Node.HTTP.ServeHTTP(response, request)
			if response.Code != want {
				t.Errorf("%s: %d %s", value, response.Code, response.Body)
			}
		}
	})
}
