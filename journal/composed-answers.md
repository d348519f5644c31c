# Composing answers from rows

## The problem

[Kept answers](kept-answers.md) left 56% of a standard rollout's reads to PostgreSQL.
