/** Runs three interacting models (still, steady and manoeuvring), and keeps trails. */
package harborwatch.tracking.filtering;
