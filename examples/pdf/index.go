package main

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"example.com/vireo/stage"
)

// insertSQL keeps the first write of a key. The update changes nothing, and makes
// a duplicate return the first write's row.
const insertSQL = `INSERT INTO documents AS stored (idempotency_key, path, body) VALUES ($1, $2, $3)
	ON CONFLICT (idempotency_key) DO UPDATE SET idempotency_key = stored.idempotency_key
	RETURNING json_build_object('id', id, 'terms', length(terms))::text`

// index is idempotent: it writes under the key that Vireo repeats on every attempt.
type index struct{ pool *pgxpool.Pool }

func openIndex(ctx context.Context, databaseURL string) (index, error) {
	pool, err := pgxpool.New(ctx, databaseURL)
	if err != nil {
		return index{}, fmt.Errorf("VIREO_DATABASE_URL: %w", err)
	}
	return index{pool}, nil
}

// CheckReadiness keeps batches away while the database is down.
func (x index) CheckReadiness(ctx context.Context) error {
	return x.pool.Ping(ctx)
}

// HandleBatch pays for one round trip and one commit, whatever the batch size.
func (x index) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	results := make([]stage.Result, len(items))
	var batch pgx.Batch
	for position, item := range items {
		batch.Queue(insertSQL, item.IdempotencyKey, string(item.Payload), string(item.Input)).QueryRow(func(row pgx.Row) error {
			return row.Scan(&results[position].Output)
		})
	}
	return results, x.pool.SendBatch(ctx, &batch).Close()
}
