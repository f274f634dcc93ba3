"""Copies the objects of one fake store to another."""


def copy_store(source, target):
    for key in source.list_keys(""):
        if (content := source.get_object(key)) is not None:
            target.put_object(key, content)
