package client

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	rereadInterval = time.Second
	// oldKeyTime is how long the calls that began under an earlier key may go on. It outlasts the tries of a write.
	oldKeyTime = 2 * time.Minute
)

func (c *Config) readKey() (string, error) {
	key := c.Key
	if c.KeyFile != "" {
		text, err := os.ReadFile(c.KeyFile)
		if err != nil {
			return "", err
		}
		key = string(text)
	}
	switch key = strings.TrimSpace(key); {
	case c.Key != "" && c.KeyFile != "":
		return "", errors.New("give the client either a Key or a KeyFile")
	case key == "":
		return "", errors.New("the client needs a key")
	case strings.ContainsFunc(key, func(c rune) bool { return c < ' ' || c > '~' }):
		return "", errors.New("the key must be printable ASCII")
	}
	return key, nil
}

// rereadKey moves the client's new calls to each key that its file comes to hold. A file that cannot be read changes nothing.
func (c *Client) rereadKey(ctx context.Context, group *router.Group, config Config, key string) {
	for pause.For(ctx, rereadInterval) {
		next, err := config.readKey()
		if err != nil || next == key {
			continue
		}
		key = next
		old := c.router.Swap(group.Open("Bearer " + key))
		c.tending.Go(func() {
			pause.For(ctx, oldKeyTime)
			old.Close()
		})
	}
}
