// Package kubernetes asks the API server, from inside a pod, why the pod is being stopped.
package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v7"
)

// One request may take requestTimeout. A server that fails is asked again for retryTime, which outlasts its restart.
const requestTimeout, retryTime = 5 * time.Second, 30 * time.Second

// Pod is one pod of a StatefulSet.
type Pod struct {
	Name    string
	Ordinal int

	client *http.Client
	// scale is where the API server has the scale of the set.
	scale url.URL
	token string
}

// OpenPod reads a folder that has the pod's name and namespace, and the token and ca.crt of its service account.
func OpenPod(dir string) (*Pod, error) {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" || port == "" {
		return nil, errors.New("this is not a pod: KUBERNETES_SERVICE_HOST and KUBERNETES_SERVICE_PORT are not set")
	}
	files := map[string]string{}
	for _, name := range []string{"name", "namespace", "token", "ca.crt"} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return nil, err
		}
		files[name] = strings.TrimSpace(string(text))
	}
	name := files["name"]
	dash := strings.LastIndex(name, "-")
	ordinal, err := strconv.Atoi(name[dash+1:])
	if dash < 1 || err != nil {
		return nil, fmt.Errorf("%q is not the name of a pod of a StatefulSet, which ends in a dash and a number", name)
	}
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	if !trust.RootCAs.AppendCertsFromPEM([]byte(files["ca.crt"])) {
		return nil, fmt.Errorf("%s has no certificate", filepath.Join(dir, "ca.crt"))
	}
	path := "/apis/apps/v1/namespaces/" + files["namespace"] + "/statefulsets/" + name[:dash] + "/scale"
	return &Pod{
		Name: name, Ordinal: ordinal, token: files["token"], scale: url.URL{Scheme: "https", Host: net.JoinHostPort(host, port), Path: path},
		client: &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}, Timeout: requestTimeout},
	}, nil
}

// Replicas returns how many pods the StatefulSet is to have. A set that has been deleted gives an error.
func (p *Pod) Replicas(ctx context.Context) (int, error) {
	return backoff.Retry(ctx, func() (int, error) { return p.askReplicas(ctx) }, backoff.WithMaxElapsedTime(retryTime))
}

func (p *Pod) askReplicas(ctx context.Context) (int, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.scale.String(), nil)
	if err != nil {
		return 0, backoff.Permanent(err)
	}
	request.Header.Set("Authorization", "Bearer "+p.token)
	response, err := p.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	// It is a Scale, which leaves out a count of zero, or a Status with a message.
	var reply struct {
		Kind, Message string
		Spec          struct{ Replicas int }
	}
	err = json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(&reply)
	if err == nil && response.StatusCode == http.StatusOK && reply.Kind == "Scale" {
		return reply.Spec.Replicas, nil
	}
	err = fmt.Errorf("the API server gave no scale for the StatefulSet: %s: %s", response.Status, reply.Message)
	if response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests {
		return 0, err
	}
	return 0, backoff.Permanent(err)
}
