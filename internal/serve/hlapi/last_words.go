package hlapi

// A stock client whose socket is closed takes each of its open calls for a failure, though the order may yet rest.
// So a socket that the node ends first answers every action that it has taken, if only to say that the outcome is unknown.

import (
	"context"
	"sync"
	"time"

	"github.com/coder/websocket"
)

// lastWordsTime bounds the wait for those answers, and then their writing.
const lastWordsTime = 2 * time.Second

// lastWords holds the answers to actions that the writer will not write. It is safe for concurrent use.
type lastWords struct {
	mu    sync.Mutex
	texts [][]byte
}

// keep takes the answers to actions among some letters.
func (w *lastWords) keep(letters ...letter) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, l := range letters {
		if l.answersAction {
			w.texts = append(w.texts, l.text)
		}
	}
}

func (w *lastWords) take() (texts [][]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	texts, w.texts = w.texts, nil
	return texts
}

// sayLastWords comes after the socket's context has ended, which ends the waits for blocks, and after its writer has.
func (k *socket) sayLastWords() {
	waiting, stopWaiting := context.WithTimeout(context.Background(), lastWordsTime)
	defer stopWaiting()
	k.handling.Lock() // The reader takes no further action.
	defer k.handling.Unlock()
	_ = k.posts.Acquire(waiting, maxPosts) // What has been answered by then is written either way.

	unwritten := k.outbox.take()
	k.lastWords.keep(unwritten...)
	k.outbox.release(unwritten)
	writing, stopWriting := context.WithTimeout(context.Background(), lastWordsTime)
	defer stopWriting()
	for _, text := range k.lastWords.take() {
		if k.conn.Write(writing, websocket.MessageText, text) != nil {
			return
		}
	}
}
