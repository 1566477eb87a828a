package io.gridshed.replication.consensus;

/** A candidate's request. A pre-vote changes no durable state at the voter. */
public record VoteRequest(long candidateTerm, LogPosition candidateLastEntry, boolean isPreVote) {}
